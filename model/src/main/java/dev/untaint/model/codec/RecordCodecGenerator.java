package dev.untaint.model.codec;

import static dev.untaint.model.codec.HiddenClasses.describeClass;
import static java.lang.constant.ConstantDescs.BSM_CLASS_DATA_AT;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.DEFAULT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.constant.ClassDesc;
import java.lang.constant.DynamicConstantDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Generates the codec of one record as a hidden class of straight-line code. Reflection would run several times as much
 * code per message, which matters when many nodes share a CPU's caches: see journal/always-on-cost.md.
 */
final class RecordCodecGenerator {
    /** One component of a record. {@code codec} is used unless {@link ByteWriter} has a method for the type. */
    record Component(String name, Class<?> type, boolean nullable, int sinceVersion, Codec<Object> codec) {}

    /** The suffixes of the methods of {@link ByteWriter} and {@link ByteReader}. */
    private static final Map<Class<?>, String> METHOD_SUFFIXES = Map.of(
            long.class, "Signed",
            int.class, "SignedInt",
            boolean.class, "Boolean",
            String.class, "String",
            byte[].class, "Bytes");

    private static final ClassDesc CODEC = describeClass(Codec.class);
    private static final ClassDesc WRITER = describeClass(ByteWriter.class);
    private static final ClassDesc READER = describeClass(ByteReader.class);
    private static final MethodTypeDesc WRITE = MethodTypeDesc.of(CD_void, WRITER, CD_Object);
    private static final MethodTypeDesc READ = MethodTypeDesc.of(CD_Object, READER);
    private static final int BUFFER_SLOT = 1;
    private static final int RECORD_SLOT = 2;
    private static final int INPUT_SLOT = 2;

    private final ClassDesc record;
    private final List<Component> components;

    private RecordCodecGenerator(Class<?> type, List<Component> components) {
        record = describeClass(type);
        this.components = components;
    }

    @SuppressWarnings("unchecked")
    static Codec<Object> generateCodec(Class<?> type, List<Component> components) {
        var generator = new RecordCodecGenerator(type, components);
        List<Codec<Object>> codecs = components.stream().map(Component::codec).toList();
        return HiddenClasses.createNestmate(
                type,
                Codec.class,
                codecs,
                builder -> builder.withMethodBody("write", WRITE, ClassFile.ACC_PUBLIC, generator::buildWrite)
                        .withMethodBody("read", READ, ClassFile.ACC_PUBLIC, generator::buildRead));
    }

    private void buildWrite(CodeBuilder code) {
        MethodTypeDesc writeBoolean = MethodTypeDesc.of(CD_void, CD_boolean);
        for (int index = 0; index < components.size(); index++) {
            Component component = components.get(index);
            Label end = code.newLabel();
            if (component.nullable()) {
                loadComponent(code.aload(BUFFER_SLOT), component)
                        .invokestatic(describeClass(Objects.class), "nonNull", MethodTypeDesc.of(CD_boolean, CD_Object))
                        .invokevirtual(WRITER, "writeBoolean", writeBoolean);
                loadComponent(code, component).ifnull(end);
            }
            String suffix = METHOD_SUFFIXES.get(component.type());
            if (suffix != null) {
                loadComponent(code.aload(BUFFER_SLOT), component)
                        .invokevirtual(
                                WRITER, "write" + suffix, MethodTypeDesc.of(CD_void, describeClass(component.type())));
            } else {
                loadComponent(loadCodec(code, index).aload(BUFFER_SLOT), component)
                        .ldc(component.name())
                        .invokestatic(
                                describeClass(Objects.class),
                                "requireNonNull",
                                MethodTypeDesc.of(CD_Object, CD_Object, CD_String))
                        .invokeinterface(CODEC, "write", WRITE);
            }
            code.labelBinding(end);
        }
        code.return_();
    }

    private void buildRead(CodeBuilder code) {
        code.new_(record).dup();
        for (int index = 0; index < components.size(); index++) {
            int componentIndex = index;
            int sinceVersion = components.get(index).sinceVersion();
            if (sinceVersion > 0) {
                code.aload(BUFFER_SLOT)
                        .dup()
                        .astore(INPUT_SLOT)
                        .loadConstant(sinceVersion)
                        .invokevirtual(READER, "selectReader", MethodTypeDesc.of(READER, CD_int))
                        .astore(BUFFER_SLOT);
            }
            if (components.get(index).nullable()) {
                code.aload(BUFFER_SLOT)
                        .invokevirtual(READER, "readBoolean", MethodTypeDesc.of(CD_boolean))
                        .ifThenElse(present -> readComponent(present, componentIndex), CodeBuilder::aconst_null);
            } else {
                readComponent(code, index);
            }
            if (sinceVersion > 0) {
                code.aload(INPUT_SLOT).astore(BUFFER_SLOT);
            }
        }
        List<ClassDesc> parameters = components.stream()
                .map(component -> describeClass(component.type()))
                .toList();
        code.invokespecial(record, INIT_NAME, MethodTypeDesc.of(CD_void, parameters))
                .areturn();
    }

    private void readComponent(CodeBuilder code, int index) {
        Class<?> type = components.get(index).type();
        String suffix = METHOD_SUFFIXES.get(type);
        if (suffix != null) {
            code.aload(BUFFER_SLOT).invokevirtual(READER, "read" + suffix, MethodTypeDesc.of(describeClass(type)));
        } else {
            loadCodec(code, index)
                    .aload(BUFFER_SLOT)
                    .invokeinterface(CODEC, "read", READ)
                    .checkcast(describeClass(type));
        }
    }

    private CodeBuilder loadComponent(CodeBuilder code, Component component) {
        return code.aload(RECORD_SLOT)
                .checkcast(record)
                .invokevirtual(record, component.name(), MethodTypeDesc.of(describeClass(component.type())));
    }

    private static CodeBuilder loadCodec(CodeBuilder code, int index) {
        return code.ldc(DynamicConstantDesc.ofNamed(BSM_CLASS_DATA_AT, DEFAULT_NAME, CODEC, index));
    }
}
