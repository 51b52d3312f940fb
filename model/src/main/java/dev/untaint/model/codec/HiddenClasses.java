package dev.untaint.model.codec;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.constant.ClassDesc;
import java.lang.invoke.MethodHandles;
import java.util.List;
import java.util.function.Consumer;

/** Defines generated classes. */
final class HiddenClasses {
    private HiddenClasses() {}

    /** Instantiates a generated {@code contract}. It joins the nest of {@code host}, which may be private. */
    static <T> T createNestmate(
            Class<?> host, Class<T> contract, List<?> classData, Consumer<ClassBuilder> addMethods) {
        byte[] classFile = ClassFile.of()
                .build(ClassDesc.of(host.getName() + "$" + contract.getSimpleName()), builder -> {
                    builder.withFlags(ClassFile.ACC_PUBLIC | ClassFile.ACC_FINAL)
                            .withInterfaceSymbols(describeClass(contract))
                            .withMethodBody(
                                    INIT_NAME,
                                    MTD_void,
                                    ClassFile.ACC_PUBLIC,
                                    code -> code.aload(0)
                                            .invokespecial(CD_Object, INIT_NAME, MTD_void)
                                            .return_());
                    addMethods.accept(builder);
                });
        try {
            return MethodHandles.privateLookupIn(host, MethodHandles.lookup())
                    .defineHiddenClassWithClassData(
                            classFile, classData, true, MethodHandles.Lookup.ClassOption.NESTMATE)
                    .lookupClass()
                    .asSubclass(contract)
                    .getConstructor()
                    .newInstance();
        } catch (ReflectiveOperationException error) {
            throw new IllegalArgumentException("cannot generate a " + contract.getSimpleName() + " for " + host, error);
        }
    }

    static ClassDesc describeClass(Class<?> type) {
        return type.describeConstable().orElseThrow();
    }
}
