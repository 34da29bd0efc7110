# A restore skipped a backup that had lost its manifest

2027-01-09

**Who found it.** An independent model review of backups.

**How it showed.** With the latest manifest deleted, `restore` took the backup before, and exited 0. The next backup marked the lost one as interrupted, and expiry deleted its files.

**Cause.** One file was the only proof that a backup had finished.

**Fix.** A backup copies its manifest to `N.spare` before it answers, and its claim says that it will. The spare stands in for a missing manifest.
A backup of 55de217c has none. If one has a catalog and no manifest, nobody can tell whether it finished, so `RESTORE` and `VERIFY` without a number get `XX001`. The same goes for one whose claim is lost too.

**What was rejected.** To refuse whenever a catalog has no manifest. A crash between those two writes would then have spoiled the next restore.

**Tests.** `BackupFaultsTest`: `theLatestBackupOutlivesItsManifest`, `aBackupWithNoManifestLeftIsNotPassedOver`, `aBackupThatCrashedAtItsManifestIsPassedOver` and `aLateSpareManifestDoesNotBringAnExpiredBackupBack`.

**Cost.** One more small file for each backup, and one more listing for each restore. A backup that loses both manifests and keeps its claim still looks interrupted.
