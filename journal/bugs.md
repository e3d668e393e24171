# Bugs found, and what found them

| What | Found by | Fix |
|---|---|---|
| A read error closed the store in the middle of an event. Until the event ended, the node could lease to itself from an empty row under its old actor, and so issue a dot twice. | Reading the code | The failure is acted on before each message that the node sends itself |
