//! The log on real log servers, over the simulated network and simulated disks.

mod availability;
mod cluster;
mod randomized;
mod sealing;
mod waiting_writers;
