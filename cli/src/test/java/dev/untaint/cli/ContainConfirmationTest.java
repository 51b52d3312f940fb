package dev.untaint.cli;

import static dev.untaint.cli.MarketplaceCluster.SETTLE;
import static dev.untaint.cli.MarketplaceCluster.SET_RATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

/** What {@code contain} refuses without a confirmation, and what counts as one. A settlement emits two effects. */
@Timeout(120)
class ContainConfirmationTest extends MarketplaceTestBase {
    @AfterEach
    void liftAll() throws InterruptedException {
        for (String principal : listContainedPrincipals()) {
            runContain(principal, "--lift").requireSuccess();
        }
        cluster.nodes.awaitQuiescence();
    }

    @Test
    void refusesANameWithoutCommands() throws InterruptedException {
        String name = "Andre 100%+&";
        cluster.call(name, SET_RATE, "names", 9L);

        assertThat(runContain(name.replace('e', (char) 0xFFFD), "").requireFailure())
                .contains("locale");
        assertThat(runContain(name + " ", "").requireFailure()).contains("white space");
        assertThat(runContain(Character.toString(0xA0) + name, "").requireFailure())
                .contains("white space");
        assertThat(runContain("nobody", "").requireFailure()).contains("has no command", "--allow-unknown");
        assertThat(listContainedPrincipals()).isEmpty();

        runContain(name, "").requireSuccess();
        runContain("nobody", "--allow-unknown").requireSuccess();
        assertThat(listContainedPrincipals()).containsExactly(name, "nobody");
    }

    @Test
    void clientRefusesAPrincipalThatItWouldGarble() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> cluster.call("Andr" + (char) 0xE9, SET_RATE, "names", 9L))
                .withMessageContaining("ASCII");
    }

    @Test
    void narrowsOnlyWithAConfirmation() throws InterruptedException {
        holdSettlement("narrowed");
        String from = "--from "
                + cluster.runForJson("find requests", "--principal", "buyer-narrowed")
                        .getFirst()
                        .path("time")
                        .asString();

        assertThat(runContain("narrowed", from).requireFailure()).contains("2 effects", "--allow-narrowing");
        assertThat(runContain("narrowed", from + " --allow-narrowing --max-held 1")
                        .requireFailure())
                .contains("nothing was released");
        assertThat(getStatus().at("/containments/0/from").isNull()).isTrue();

        runContain("narrowed", from + " --allow-narrowing").requireSuccess();
        cluster.nodes.awaitQuiescence();
        runContain("narrowed", "").requireSuccess();
    }

    @Test
    void liftsOnlyWhatWasConfirmed() throws InterruptedException {
        holdSettlement("lifted");
        cluster.call("buyer", SETTLE, "lifted", 1L);
        waitUntilHeld(4);

        assertThat(runContain("lifted", "--lift --max-held 2").requireFailure())
                .contains("at most 2 were confirmed", "4 effects");
        assertThat(listContainedPrincipals()).containsExactly("lifted");

        waitUntilHeld(4);
        assertThat(runContain("lifted", "--lift --max-held 4").requireSuccess()).contains("No principal is contained");
    }

    @Test
    void appliedExclusionReleasesWhatTheRequestHeld() throws InterruptedException {
        String honestId = cluster.call("repaired", SET_RATE, "honest", 5L);
        holdSettlement("repaired");
        cluster.call("buyer", SETTLE, "honest", 1L);
        String repairId = cluster.plan("--principal", "repaired", "--exclude-request-id", honestId);
        waitUntilHeld(4);

        cluster.run("repair apply", repairId).requireSuccess();

        cluster.nodes.awaitQuiescence();
        assertThat(listContainedPrincipals()).containsExactly("repaired");
    }

    /** Contains {@code principal} after it has forged the rate of the key with its name. */
    private void holdSettlement(String principal) throws InterruptedException {
        cluster.call(principal, SET_RATE, principal, 9L);
        runContain(principal, "").requireSuccess();
        cluster.call("buyer-" + principal, SETTLE, principal, 1L);
        waitUntilHeld(2);
    }

    private CommandResult runContain(String principal, String options) {
        return cluster.run("contain " + options, "--principal", principal);
    }

    private JsonNode getStatus() {
        return cluster.runForJson("contain").getFirst();
    }

    private List<String> listContainedPrincipals() {
        return getStatus().findValuesAsString("principal");
    }

    private void waitUntilHeld(int effectCount) throws InterruptedException {
        cluster.nodes
                .getAdminClient()
                .pollUntil(
                        "/v1/containments",
                        status -> status.path("held_effects").asInt() == effectCount
                                && status.path("uncounted").isEmpty());
    }
}
