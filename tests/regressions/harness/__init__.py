"""Clusters, clients and faults for the regression cases."""
