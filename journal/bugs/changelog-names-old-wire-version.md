# The changelog named wire version 2, and gave no upgrade step for 63c5d30

Fixed. An independent model-run test of the catalog found it. The wire protocol had moved to version 3, so a host-by-host upgrade from 63c5d30
would have split the cluster, and both builds printed the version 0.1.0. This version is now 0.2.0, and the changelog gives the step for both.
