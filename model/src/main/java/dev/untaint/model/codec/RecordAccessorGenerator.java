package dev.untaint.model.codec;

import static dev.untaint.model.codec.HiddenClasses.describeClass;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.List;

/** Generates a {@link RecordAccessor}. Reflection would link its method handles at the first use, during a fence. */
final class RecordAccessorGenerator {
    private static final int ARGUMENT_SLOT = 1;

    private final ClassDesc record;
    private final RecordComponent[] components;

    private RecordAccessorGenerator(Class<?> type) {
        record = describeClass(type);
        components = type.getRecordComponents();
    }

    static RecordAccessor generateAccessor(Class<?> type) {
        var generator = new RecordAccessorGenerator(type);
        return HiddenClasses.createNestmate(
                type,
                RecordAccessor.class,
                List.of(),
                builder -> builder.withMethodBody(
                                "getComponents",
                                MethodTypeDesc.of(CD_Object.arrayType(), CD_Object),
                                ClassFile.ACC_PUBLIC,
                                generator::buildGetComponents)
                        .withMethodBody(
                                "createRecord",
                                MethodTypeDesc.of(CD_Object, CD_Object.arrayType()),
                                ClassFile.ACC_PUBLIC,
                                generator::buildCreateRecord));
    }

    private void buildGetComponents(CodeBuilder code) {
        code.loadConstant(components.length).anewarray(CD_Object);
        for (int index = 0; index < components.length; index++) {
            Class<?> type = components[index].getType();
            code.dup()
                    .loadConstant(index)
                    .aload(ARGUMENT_SLOT)
                    .checkcast(record)
                    .invokevirtual(record, components[index].getName(), MethodTypeDesc.of(describeClass(type)));
            if (type.isPrimitive()) {
                code.invokestatic(
                        describeBoxed(type), "valueOf", MethodTypeDesc.of(describeBoxed(type), describeClass(type)));
            }
            code.aastore();
        }
        code.areturn();
    }

    private void buildCreateRecord(CodeBuilder code) {
        code.new_(record).dup();
        ClassDesc[] parameters = new ClassDesc[components.length];
        for (int index = 0; index < components.length; index++) {
            Class<?> type = components[index].getType();
            parameters[index] = describeClass(type);
            code.aload(ARGUMENT_SLOT).loadConstant(index).aaload().checkcast(describeBoxed(type));
            if (type.isPrimitive()) {
                code.invokevirtual(describeBoxed(type), type.getName() + "Value", MethodTypeDesc.of(parameters[index]));
            }
        }
        code.invokespecial(record, INIT_NAME, MethodTypeDesc.of(CD_void, parameters))
                .areturn();
    }

    private static ClassDesc describeBoxed(Class<?> type) {
        return describeClass(MethodType.methodType(type).wrap().returnType());
    }
}
