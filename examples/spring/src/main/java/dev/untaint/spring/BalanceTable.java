package dev.untaint.spring;

import dev.untaint.client.AdminClient;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import tools.jackson.databind.JsonNode;

/**
 * Applies the ledger's change feed to a PostgreSQL table. A repair's corrections are changes like any other. Each page
 * commits with its cursor, whose row lock lets several instances run.
 */
record BalanceTable(AdminClient admin, Connection database) {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final String SCHEMA = """
            CREATE TABLE IF NOT EXISTS balances (seller_id text PRIMARY KEY, cents bigint NOT NULL);
            CREATE TABLE IF NOT EXISTS feed_cursors (service text PRIMARY KEY, next_cursor text NOT NULL);
            INSERT INTO feed_cursors VALUES ('ledger', 'start') ON CONFLICT DO NOTHING
            """;

    void followChanges() throws SQLException, InterruptedException {
        executeUpdate(SCHEMA);
        database.setAutoCommit(false);
        while (true) {
            JsonNode page = admin.readChanges("ledger", lockCursor());
            for (JsonNode change : page.path("items")) {
                applyChange(
                        escapeKey(change.path("key").asString()),
                        change.path("fields").path(LedgerApplication.BALANCE.name()));
            }
            executeUpdate(
                    "UPDATE feed_cursors SET next_cursor = ? WHERE service = 'ledger'",
                    page.path("next_cursor").asString());
            database.commit();
            Thread.sleep(page.path("has_more").asBoolean() ? Duration.ZERO : POLL_INTERVAL);
        }
    }

    /** A key may have U+0000, which PostgreSQL's text cannot hold. Distinct keys stay distinct. */
    static String escapeKey(String key) {
        return key.replace("\\", "\\\\").replace("\0", "\\0");
    }

    private void applyChange(String sellerId, JsonNode balance) throws SQLException {
        if (balance.isNull()) {
            executeUpdate("DELETE FROM balances WHERE seller_id = ?", sellerId);
        } else if (!balance.isMissingNode()) {
            executeUpdate(
                    "INSERT INTO balances VALUES (?, ?) ON CONFLICT (seller_id) DO UPDATE SET cents = excluded.cents",
                    sellerId,
                    balance.asLong());
        }
    }

    private String lockCursor() throws SQLException {
        try (Statement query = database.createStatement();
                ResultSet row = query.executeQuery(
                        "SELECT next_cursor FROM feed_cursors WHERE service = 'ledger' FOR UPDATE")) {
            row.next();
            return row.getString(1);
        }
    }

    private void executeUpdate(String sql, Object... parameters) throws SQLException {
        try (PreparedStatement statement = database.prepareStatement(sql)) {
            for (int index = 0; index < parameters.length; index++) {
                statement.setObject(index + 1, parameters[index]);
            }
            statement.executeUpdate();
        }
    }
}
