package dev.untaint.core.group;

import dev.untaint.core.cluster.Stamp;
import dev.untaint.core.message.ControlMessage;
import dev.untaint.core.resubmission.Answer;
import dev.untaint.core.resubmission.Question;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Asks all log groups one round of {@link Question questions} at a time, and repeats each until it is answered. */
final class GroupQuestions {
    private static final long RESEND_MILLIS = 250;

    private final GroupTerm term;
    private final long policyVersion;
    private final int committedEpoch;
    private final Consumer<ControlMessage.ResubmissionQuestion> askOwnGroup;
    private final Map<Integer, ControlMessage.ResubmissionQuestion> unanswered = new TreeMap<>();
    private BiConsumer<Integer, Answer> onAnswer = (_, _) -> {};
    private Runnable onComplete = () -> {};
    private long startMillis;
    private long resendMillis;

    GroupQuestions(GroupTerm term, Consumer<ControlMessage.ResubmissionQuestion> askOwnGroup) {
        this.term = term;
        this.askOwnGroup = askOwnGroup;
        policyVersion = term.state.getPolicy().version();
        committedEpoch = term.state.getEpoch();
    }

    /** {@code createQuestion} returns null for a group that need not be asked. */
    <A extends Answer> void askGroups(
            IntFunction<@Nullable Question> createQuestion,
            Class<A> answerType,
            BiConsumer<Integer, A> answerListener,
            Runnable completionListener) {
        Stamp id = term.createStamp();
        for (int group = 0; group < term.state.getLayout().getTopology().getGroupCount(); group++) {
            Question question = createQuestion.apply(group);
            if (question != null) {
                unanswered.put(
                        group, new ControlMessage.ResubmissionQuestion(id, policyVersion, committedEpoch, question));
            }
        }
        onAnswer = (group, answer) -> answerListener.accept(group, answerType.cast(answer));
        onComplete = completionListener;
        startMillis = term.node.getMonotonicMillis();
        if (unanswered.isEmpty()) {
            completionListener.run();
        } else {
            sendQuestions();
        }
    }

    void onAnswer(int group, ControlMessage.ResubmissionAnswer message) {
        ControlMessage.ResubmissionQuestion question = unanswered.get(group);
        if (question != null && question.id().equals(message.id())) {
            unanswered.remove(group);
            onAnswer.accept(group, message.answer());
            if (unanswered.isEmpty()) {
                onComplete.run();
            }
        }
    }

    void resendQuestions() {
        if (term.node.getMonotonicMillis() >= resendMillis) {
            sendQuestions();
        }
    }

    /** Returns the groups that have not answered for a second. */
    Set<Integer> listSlowGroups() {
        return term.node.getMonotonicMillis() - startMillis > 1_000 ? unanswered.keySet() : Set.of();
    }

    private void sendQuestions() {
        resendMillis = term.node.getMonotonicMillis() + RESEND_MILLIS;
        unanswered.forEach((group, question) -> {
            if (group == term.node.getGroup()) {
                askOwnGroup.accept(question);
            } else {
                term.node.sendToReplicas(group, question);
            }
        });
    }
}
