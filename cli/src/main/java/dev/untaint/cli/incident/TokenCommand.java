package dev.untaint.cli.incident;

import dev.untaint.client.AdminClient;
import dev.untaint.client.UrlPaths;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code untaint token}: the named tokens of the admin API. */
@Command(name = "token", description = "Creates, lists and revokes named admin tokens.")
public final class TokenCommand {
    @Command(name = "create", description = "Prints a new token, once. The cluster stores only its hash.")
    void createToken(
            @Mixin ConnectionOptions options,
            @Option(names = "--role", required = true, paramLabel = "ROLE", description = "viewer or operator.")
                    String role,
            @Parameters(paramLabel = "NAME") String name)
            throws InterruptedException {
        try (AdminClient admin = options.createAdminClient()) {
            JsonNode token = admin.post("/v1/tokens", Map.of("name", name, "role", role));
            options.getOut().println(options.json ? token : token.path("token").asString());
        }
    }

    @Command(name = "list", description = "Lists the tokens, without their secrets.")
    void listTokens(@Mixin ConnectionOptions options) throws InterruptedException {
        try (AdminClient admin = options.createAdminClient()) {
            options.printRows(admin.getList("/v1/tokens"), "name", "role", "created_at", "created_by");
        }
    }

    @Command(name = "revoke", description = "Revokes a token at once.")
    void revokeToken(@Mixin ConnectionOptions options, @Parameters(paramLabel = "NAME") String name)
            throws InterruptedException {
        try (AdminClient admin = options.createAdminClient()) {
            admin.delete("/v1/tokens/" + UrlPaths.encodeSegment(name));
            options.printNote("Revoked token " + name + ".");
        }
    }
}
