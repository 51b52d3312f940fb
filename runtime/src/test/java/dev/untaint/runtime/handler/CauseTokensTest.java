package dev.untaint.runtime.handler;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.untaint.api.ErrorCode;
import dev.untaint.api.InvalidRequestException;
import dev.untaint.api.UntaintException;
import dev.untaint.config.InvalidConfigException;
import dev.untaint.config.RestoreSource;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.Cause;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class CauseTokensTest {
    private static final Cause CAUSE = new Cause(
            1L << 50,
            (1L << 50) + 9,
            Ids.createEmitId(-1),
            3,
            1L << 51,
            Cause.Kind.COMPENSABLE,
            Cause.deriveTypeId("bank", "payout"),
            14 * 86_400_000L);

    private final CauseTokens tokens = createTokens("cluster", "key");

    @Test
    void anotherProcessVerifiesAToken() {
        String token = tokens.sign(CAUSE);

        assertThat(token).matches("[A-Za-z0-9_-]{1,100}");
        assertThat(createTokens("cluster", "key").verify(token)).isEqualTo(CAUSE);
    }

    @Test
    void refusesAlteredTruncatedAndForeignTokens() {
        String token = tokens.sign(CAUSE);
        List<String> invalid = new ArrayList<>(List.of(
                "not base64!",
                token + "AAAA",
                createTokens("other", "key").sign(CAUSE),
                createTokens("cluster", "other").sign(CAUSE)));
        // The last character may have unused bits.
        for (int index = 0; index < token.length() - 1; index++) {
            invalid.add(token.substring(0, index));
            invalid.add(
                    token.substring(0, index) + (token.charAt(index) == 'A' ? 'B' : 'A') + token.substring(index + 1));
        }

        assertThat(invalid)
                .allSatisfy(text ->
                        assertThatThrownBy(() -> tokens.verify(text)).isInstanceOf(InvalidRequestException.class));
    }

    @Test
    void missingKeyIsAnOutageThatEndsWhenTheFileAppears() {
        var exists = new AtomicBoolean();
        var late = new CauseTokens("cluster", List.of(), () -> {
            InvalidConfigException.require(exists.get(), "no key");
            return "key".getBytes(UTF_8);
        });
        String token = tokens.sign(CAUSE);

        assertThatThrownBy(() -> late.verify(token))
                .isInstanceOfSatisfying(
                        UntaintException.class,
                        error -> assertThat(error.code()).isEqualTo(ErrorCode.UNAVAILABLE));
        exists.set(true);
        assertThat(late.verify(token)).isEqualTo(CAUSE);
    }

    @Test
    void restoredClusterAcceptsTheCausesOfItsBackupInItsOwnEpochs() {
        long effectMillis = Ids.getTimeMillis(CAUSE.effectId());
        String token = tokens.sign(CAUSE);

        assertThat(createRestoredTokens(effectMillis, 3).verify(token)).isEqualTo(CAUSE);
        assertThat(createRestoredTokens(effectMillis, 1).verify(token).epoch()).isEqualTo(1);
        assertThatThrownBy(() -> createRestoredTokens(effectMillis - 1, 3).verify(token))
                .isInstanceOfSatisfying(
                        UntaintException.class,
                        error -> assertThat(error.code()).isEqualTo(ErrorCode.REQUEST_UNDONE));
        assertThatThrownBy(() ->
                        tokens.verify(createRestoredTokens(effectMillis, 3).sign(CAUSE)))
                .isInstanceOf(InvalidRequestException.class);
    }

    @Test
    void tokenWithoutASecretKeyIsValidOnlyForAnEffectFromBeforeTls() {
        long effectMillis = Ids.START_MILLIS + 1_000;
        long id = Ids.create(effectMillis, 0, false, 0);
        var cause = new Cause(
                id, id + 1, CAUSE.emitId(), 0, Timestamps.createFirst(effectMillis), CAUSE.kind(), CAUSE.typeId());
        String token = createTokens("cluster", CauseTokens.HEADER).sign(cause);

        assertThat(createTokens("cluster", "key." + effectMillis).verify(token)).isEqualTo(cause);
        assertThat(List.of("key", "key." + (effectMillis - 1)))
                .allSatisfy(key -> assertThatThrownBy(
                                () -> createTokens("cluster", key).verify(token))
                        .isInstanceOf(InvalidRequestException.class));
    }

    private static CauseTokens createRestoredTokens(long idLimitMillis, int epoch) {
        return new CauseTokens(
                "restored",
                List.of(new RestoreSource("cluster", idLimitMillis, epoch), new RestoreSource("other", 0, 0)),
                () -> "key".getBytes(UTF_8));
    }

    private static CauseTokens createTokens(String clusterId, String key) {
        return new CauseTokens(clusterId, List.of(), () -> key.getBytes(UTF_8));
    }

    @Test
    void causeOfAnEarlierReleaseHasNoType() {
        var old = new EarlierCause(1L << 50, 7, CAUSE.emitId(), 3, 1L << 51, Cause.Kind.COMPENSABLE);

        assertThat(Cause.CODEC.decode(Codecs.get(EarlierCause.class).encode(old)))
                .isEqualTo(new Cause(1L << 50, 7, CAUSE.emitId(), 3, 1L << 51, Cause.Kind.COMPENSABLE, Cause.NO_TYPE));
    }

    /** The layout up to schema version 11. */
    public record EarlierCause(
            long requestId, long effectId, long emitId, int epoch, long timestamp, Cause.Kind kind) {}
}
