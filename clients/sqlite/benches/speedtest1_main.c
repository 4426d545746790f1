/* Runs SQLite's test/speedtest1.c with URIs enabled and with the extension that
 * PAGESTORE_SQLITE_LIBRARY names. scripts/measure-sqlite compiles it. */

#define main run_speedtest1
#include SPEEDTEST1_SOURCE
#undef main

int main(int argument_count, char **arguments) {
    sqlite3 *connection;
    char *error_message = NULL;
    sqlite3_config(SQLITE_CONFIG_URI, 1);
    sqlite3_open(":memory:", &connection);
    sqlite3_enable_load_extension(connection, 1);
    if (sqlite3_load_extension(connection, getenv("PAGESTORE_SQLITE_LIBRARY"), NULL, &error_message)) {
        fprintf(stderr, "cannot load PAGESTORE_SQLITE_LIBRARY: %s\n", error_message);
        return 1;
    }
    sqlite3_close(connection);
    return run_speedtest1(argument_count, arguments);
}
