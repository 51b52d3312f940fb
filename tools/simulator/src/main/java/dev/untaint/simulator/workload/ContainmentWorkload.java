package dev.untaint.simulator.workload;

import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.environment.EventQueue;
import java.util.List;

/**
 * Lets a principal forge a field, and contains it for a while. Meanwhile users emit effects that depend on the field.
 * At random, the containment is repeated or narrowed, and the tracers are left with little memory.
 */
final class ContainmentWorkload {
    private static final long MAX_FREE_BYTES = 8_000;
    private static final long MAX_DELAY_MILLIS = 4_000;
    private static final long LATE_READ_MILLIS = 1_200;

    private final Cluster cluster;
    private final EventQueue events;
    private final Responder responder;
    private final Clients clients;
    private final List<ServiceKey> keys;
    private final ServiceKey forgedKey;
    /** Also the name of the forged field. */
    private final String principal;

    private boolean isLifted;

    ContainmentWorkload(
            Cluster cluster, Clients clients, Responder responder, List<ServiceKey> keys, String principal) {
        this.cluster = cluster;
        this.events = cluster.getEvents();
        this.responder = responder;
        this.clients = clients;
        this.keys = keys;
        this.principal = principal;
        forgedKey = events.drawElement(keys);
    }

    void start() {
        submitCommand(
                principal,
                forgedKey,
                new Instruction.Add(principal, 1),
                new Instruction.Emit(EffectType.PAYOUT, events.getRandom().nextLong(MAX_DELAY_MILLIS)),
                new Instruction.Send(
                        Program.createCommand(events.drawElement(keys), new Instruction.Add(principal, 1)),
                        events.getRandom().nextLong(MAX_DELAY_MILLIS)));
        events.schedule(events.drawMicros(1, 500), this::containPrincipal);
    }

    private void containPrincipal() {
        scheduleTaintedEffect();
        responder.containPrincipal(principal, this::scheduleChange);
        if (events.drawBoolean(0.5)) {
            events.schedule(events.drawMicros(10, 3_000), this::exhaustMemory);
        }
    }

    private void scheduleChange() {
        events.schedule(events.drawMicros(500, 10_000), () -> {
            if (events.drawBoolean(0.25)) {
                responder.containAgain(principal, this::scheduleLift);
            } else if (events.drawBoolean(0.15)) {
                responder.confirmContainment(
                        principal,
                        Math.max(
                                0,
                                responder.findLatestTimeMillis().orElse(0)
                                        - events.getRandom().nextLong(2_000, 10_000)),
                        this::scheduleLift);
            } else {
                liftContainment();
            }
        });
    }

    private void scheduleLift() {
        events.schedule(events.drawMicros(1_000, 3_000), this::liftContainment);
    }

    private void liftContainment() {
        isLifted = true;
        responder.liftContainment(principal);
    }

    private void scheduleTaintedEffect() {
        events.schedule(events.drawMicros(200, 1_500), () -> {
            if (!isLifted) {
                submitTaintedCommands();
                if (events.drawBoolean(0.5)) {
                    submitDependentCommand();
                }
                scheduleTaintedEffect();
            }
        });
    }

    /** One command reads the forged field and then emits. Another may read it long after its emit, or its child's. */
    private void submitTaintedCommands() {
        var read = new Instruction.Call(List.of(Program.createQuery(forgedKey, new Instruction.Get(principal))), false);
        Instruction output = new Instruction.Emit(EffectType.PAYOUT, 0);
        submitCommand("user", events.drawElement(keys), read, output);
        if (events.drawBoolean(0.5)) {
            for (int depth = events.getRandom().nextInt(3); depth > 0; depth--) {
                Program program = Program.createCommand(events.drawElement(keys), output);
                output = events.drawBoolean(0.7)
                        ? new Instruction.Send(program, 0)
                        : new Instruction.Call(List.of(program), false);
            }
            submitCommand("user", events.drawElement(keys), output, new Instruction.Sleep(LATE_READ_MILLIS), read);
        }
    }

    /** A command emits after it has read the write of an unfinished one, which may read the forged field later. */
    private void submitDependentCommand() {
        ServiceKey key = events.drawElement(keys);
        String field = principal + "2";
        Instruction[] writer = {
            new Instruction.Add(field, 1),
            new Instruction.Sleep(LATE_READ_MILLIS),
            new Instruction.Call(
                    List.of(Program.createQuery(
                            forgedKey, new Instruction.Get(events.drawBoolean(0.5) ? principal : field))),
                    false)
        };
        if (events.drawBoolean(0.5)) {
            submitCommand("user", key, writer);
        } else {
            submitCommand(
                    "user", events.drawElement(keys), new Instruction.Send(Program.createCommand(key, writer), 0));
        }
        var read = new Instruction.Call(List.of(Program.createQuery(key, new Instruction.Get(field))), false);
        events.schedule(
                events.drawMicros(50, 500),
                () -> submitCommand(
                        "user", events.drawElement(keys), read, new Instruction.Emit(EffectType.PAYOUT, 0)));
    }

    private void submitCommand(String caller, ServiceKey key, Instruction... instructions) {
        clients.submit(
                cluster.getOwner(key.service(), key.key()).getNewestInstance(),
                caller,
                Program.createCommand(key, instructions));
    }

    private void exhaustMemory() {
        long freeBytes = events.getRandom().nextLong(MAX_FREE_BYTES);
        long durationMicros = events.drawMicros(300, 5_000);
        cluster.getLogNodes().forEach(node -> node.injectMemoryShortage(freeBytes, durationMicros));
    }
}
