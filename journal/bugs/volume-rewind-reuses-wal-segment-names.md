# A rewound volume overwrites segments of its own WAL archive

- **Found by** the tester of clients, a model, as a lead. The developer, a model, reproduced it.
- **Symptom:** with `archive_command = 'cp %p DIRECTORY/%f'`, the first segment after a rewind replaced the archived one with that name. The volume's own history still has the former content.
- **Cause:** PostgreSQL starts on a rewound volume as after a crash, and so stays on its timeline.
- **Fix:** [a new timeline](../volume-timelines.md). The settings of a copy would instead have ended the archiving of a production server.
- **Tests:** `rewound_volume_overwrites_no_segment_of_its_wal_archive`, `volumes/postgresql_rewinds.rs`.
