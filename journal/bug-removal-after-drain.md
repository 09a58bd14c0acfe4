# `kivo node remove` said "has not been drained"

- **Found by** one run of a test of the operator's procedures. Its trigger is inferred.
- **Cause.** The command polled until the drain had finished, and the node then fetched all reports again. One that was late, or behind a new map version, ended the command.
- **Fix.** That answer has its own status code, and the command resumes polling. The node's check is unchanged.
- **Test.** `TestRemovalWaitsIfReportsAreMissingAfterTheDrain`.
- **Cost.** None.
