# While a rack was stopped, each create with a generated name took 9.5 s

- **Found by** an independent model-run test of the operator's tools, in the change that lets a create ask a sample of the hosts. 011c162 does not have it.
- **Cause.** A sample has hosts of every rack. Its survey allowed only two stragglers, so it waited 3 s for the stopped ones, and each of three attempts forgot that they were silent.
- **Fix.** A sample's survey ends after 0.3 s once three hosts have answered, and the attempts share what they learn.
- **Test.** `sampled_creates.rack_is_stopped`.
- **Cost.** Those creates still take about 1 s, and then ask all hosts. So does one whose sample has no answer from a third rack within that time.
