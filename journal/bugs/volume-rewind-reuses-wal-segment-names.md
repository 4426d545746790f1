# A rewound volume overwrites segments of its own WAL archive

- **Found by** the tester of clients, a model, as a lead. The developer, a model, reproduced it. It is open.
- **Symptom:** with `archive_command = 'cp %p DIRECTORY/%f'`, the first segment after a rewind replaced the archived one with that name. The volume's own history still has the former content.
- **Cause:** PostgreSQL starts on a rewound volume as after a crash, and so stays on its timeline.
- **Considered, not built:** the settings of a copy would end the archiving of a production server after each rewind. A `recovery.signal` would select a new timeline, but needs a `restore_command`, and one that reads the archive
  would replay the discarded WAL. The guide has the operator's steps.
- **Test:** `rewound_volume_overwrites_no_segment_of_its_wal_archive`, an expected failure.
