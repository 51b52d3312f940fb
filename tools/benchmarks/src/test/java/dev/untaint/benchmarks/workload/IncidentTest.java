package dev.untaint.benchmarks.workload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.benchmarks.profile.ProfileReader;
import java.util.Map;
import org.junit.jupiter.api.Test;

class IncidentTest {
    @Test
    void smallProfileTaintsAboutTwentyThousandRequests() {
        var model = new IncidentModel(ProfileReader.readPackaged("small", Map.of()));

        assertThat(model.forgedCount).isEqualTo(60);
        assertThat(model.commandCount).isGreaterThanOrEqualTo(48_000);
        assertThat(model.memberCount).isBetween(18_000, 24_000);
        assertThat((double) model.memberStepCount / model.memberCount).isGreaterThanOrEqualTo(8);
        assertThat(model.memberCountsByHandler)
                .containsKeys("settle", "reprice", "request_payout", "mail_statement", "checkout", "open_dispute")
                .doesNotContainKeys("set_address", "save_listing", "set_setting");
    }

    @Test
    void forgedPayoutRateUndoesSettlementsButNoSale() {
        Map<String, String> overrides =
                Map.of("history.commands", "6000", "attack.loyalty_balances", "0", "attack.config_writes", "0");

        var model = new IncidentModel(ProfileReader.readPackaged("demo", overrides));

        assertThat(model.memberCountsByHandler)
                .containsOnlyKeys("set_payout_rate", "settle", "reprice", "request_payout", "mail_statement");
    }

    @Test
    void forgedConfigurationTaintsOnlyReadersOfTheChangedField() {
        Map<String, String> overrides =
                Map.of("history.commands", "6000", "attack.loyalty_balances", "0", "attack.payout_rates", "0");

        var model = new IncidentModel(ProfileReader.readPackaged("demo", overrides));

        assertThat(model.memberCountsByHandler).containsOnlyKeys("save_config", "open_dispute");
    }
}
