---
topic: Hangs, crashes and refusals
---

# A full disk that held a backup lost more room

*2027-01-09. Status: fixed.*

**Found by** independent testing by a model, of the operator's tools.

**How it showed.** Three full disks were backed up in place. With no writes, each went from 193 MiB free to 129, too little for the compaction that would have followed a join.

**Cause.** A full disk hurries its compactions, to get back the room of deleted rows. A backup has hard links to the tables, so rewriting them freed nothing. No release had this.

**Fix.** `Storage::reclaim` does nothing while any table has a second link.

**Cost.** Such a disk gets nothing back early until the backup is moved away, not even from tables that are newer. On a small disk that has handed over most of its rows, a rewrite could have ended the fullness, since smaller tables need less room kept free. That cannot be told beforehand. A compaction that has begun before the backup still finishes.

**Test.** `it_spends_no_room_on_rewriting_tables_that_a_backup_holds`
