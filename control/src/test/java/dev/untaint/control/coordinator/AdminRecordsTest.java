package dev.untaint.control.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.repair.SignOff;
import dev.untaint.model.topology.Topology;
import java.util.List;
import org.junit.jupiter.api.Test;

class AdminRecordsTest {
    private static final Topology TOPOLOGY = new Topology(1, List.of());

    private final MetadataState state = new MetadataState(TOPOLOGY, MetadataSnapshot.EMPTY);

    @Test
    void aCheckpointKeepsTokensSignOffsAndTheOutcomeOfEachAction() {
        AdminToken token = new AdminToken("alice", AdminToken.Role.VIEWER, "00", "root", 1);
        applyAudited("token.create", new MetadataCommand.AddToken(token));
        applyAudited("token.create", new MetadataCommand.AddToken(token));
        applyAudited(
                "worklist.sign_off",
                new MetadataCommand.AddSignOff(
                        new SignOff(1, "alice", 2, "paid", new long[] {7}, List.of(), null, new long[1])));

        Codec<MetadataSnapshot> codec = Codecs.get(MetadataSnapshot.class);
        AdminRecords restored =
                new MetadataState(TOPOLOGY, codec.decode(codec.encode(state.createSnapshot()))).getAdminRecords();

        assertThat(restored.listTokens()).containsExactly(token);
        assertThat(restored.listSignOffs(1)).map(SignOff::note).containsExactly("paid");
        assertThat(restored.listAuditEntries(Long.MAX_VALUE, 10))
                .map(AuditEntry::outcome)
                .containsExactly("accepted", "token alice exists; revoke it first", "accepted");
    }

    @Test
    void exportsDoNotPushOtherActionsOutOfTheAuditLog() {
        applyAudited("repair.apply", new MetadataCommand.Barrier());
        for (int count = 0; count < AuditLog.MAX_EXPORTS + AuditLog.MAX_CHANGES; count++) {
            applyAudited(AuditEntry.EXPORT, new MetadataCommand.Barrier());
        }

        List<AuditEntry> entries = state.getAdminRecords().listAuditEntries(Long.MAX_VALUE, Integer.MAX_VALUE);

        assertThat(entries.size()).isEqualTo(AuditLog.MAX_EXPORTS + 2);
        assertThat(entries.getLast().action().name()).isEqualTo(AuditEntry.TRUNCATE);
        assertThat(entries.getLast().action().details()).startsWith(AuditLog.MAX_CHANGES + " entries were dropped");
        assertThat(state.getAdminRecords().listAuditEntries(entries.getLast().sequence(), 1))
                .isEmpty();
        entries = entries.subList(0, entries.size() - 1);
        assertThat(entries.getLast().action().name()).isEqualTo("repair.apply");
    }

    @Test
    void forbiddenActionsDoNotPushOtherActionsOutOfTheAuditLog() {
        applyAudited("repair.apply", new MetadataCommand.Refuse("the plan has grown"));
        for (int count = 0; count < AuditLog.MAX_CHANGES; count++) {
            applyAudited("repair.apply", new MetadataCommand.Refuse(AuditEntry.FORBIDDEN));
        }

        assertThat(state.getAdminRecords().listAuditEntries(2, 1).getFirst().outcome())
                .isEqualTo("the plan has grown");
    }

    @Test
    void importsAndRefusalsDoNotPushChangesOutOfTheAuditLog() {
        applyAudited("repair.apply", new MetadataCommand.Barrier());
        for (int count = 0; count <= AuditLog.MAX_CHANGES / 2; count++) {
            applyAudited(AuditEntry.IMPORT, new MetadataCommand.Barrier());
            applyAudited("repair.cancel", new MetadataCommand.Refuse("repair 9 does not exist"));
        }

        assertThat(state.getAdminRecords().listAuditEntries(3, 1).getFirst().sequence())
                .isEqualTo(1);
    }

    private void applyAudited(String name, MetadataCommand command) {
        state.apply(new MetadataCommand.Audited(
                new AuditEntry.Action(1, "root", name, "target", ""), MetadataCommand.CODEC.encode(command)));
    }
}
