# A read error makes a node overwrite intact data

Scripts: `transient_read_error_erases_segments`, `transient_read_error_zeroes_log`.

- **Found by** the model-run tests of open leads and of identity.
- **Symptom.** After one EIO, earlier segments of a file were gone, or the last block of the log was zeros. `cluster wait` passed.
- **Cause.** A failed `open` or `fstat` gave an empty file, and a failed `pread` zeros. The next write was based on that.
- **Fix.** Only ENOENT is an empty file, and `fstat` and the read of the log's last block return their errors. A segment table that was rebuilt
  with read errors is stored as invalid, so it is rebuilt again, and no blocks are freed by it. A block of a whole file is damage only after
  three equal failures, 100 ms apart; a log or a RocksDB table without any readable block never is. A salvage waits 12 s for an unreadable value file.
- **Tests.** `TransientReadErrorTest` and two `DeviceFaultTest` cases; 9 of these 12 failed before. The check of RocksDB tables has no test.
- **Cost.** A file that can never be opened, or a wholly unreadable log, keeps its node out until an operator acts. A segment file with both a
  damaged table and a bad sector is scanned at each open.
- **Remaining.** A value file of one block that is unreadable for over 12 s, while the log is readable, is taken for a bad sector.
- **Rejected.** Failing on every read error would turn one bad sector into a dead node.
