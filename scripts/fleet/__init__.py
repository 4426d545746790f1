"""The parts of scripts/measure-fleet."""
