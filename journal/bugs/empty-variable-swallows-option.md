# After an empty shell variable, an option took the next option as its value

- **Found by** a model-written test of the operator's tools. `repair resubmit 1 --failed-ids $EMPTY --status` started the resubmission. `--request-id ,` selected all of a principal's commands, and an empty repair id printed a stack trace.
- **Cause.** The [fix for principals that look like options](attacker-hides-from-tools.md) applied to every option. picocli splits `,` into an empty list, which counted as no restriction.
- **Fix.** Only `--principal` and `--field` take an option's name as their value. A list of only commas stays one invalid id, which the server refuses. An empty repair id is refused.
- **Cost.** A note cannot be exactly an option's name.
- **Test.** `OptionValueTest`.
