package dev.tideline.columns.wire;

import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;

/**
 * Makes a {@link RecordAccess} of plain calls. Reflection would do, but for each accessor and constructor in use the JVM
 * then generates and compiles classes of its own, which takes a young node's time while its queries wait.
 */
final class AccessCompiler {
    static final ClassValue<RecordAccess> COMPILED = new ClassValue<>() {
        @Override
        protected RecordAccess computeValue(Class<?> type) {
            return compile(type);
        }
    };

    private static final ClassDesc OBJECTS = CD_Object.arrayType();
    private static final int ARGUMENT = 1;

    private final ClassDesc record;
    private final RecordComponent[] components;

    private AccessCompiler(Class<?> type) {
        record = describe(type);
        components = type.getRecordComponents();
    }

    private static RecordAccess compile(Class<?> type) {
        byte[] bytes = new AccessCompiler(type).classFile(ClassDesc.of(type.getName() + "$Access"));
        try {
            // As a nestmate it may use a private record.
            return (RecordAccess) MethodHandles.privateLookupIn(type, MethodHandles.lookup())
                    .defineHiddenClass(bytes, true, MethodHandles.Lookup.ClassOption.NESTMATE)
                    .lookupClass()
                    .getConstructor()
                    .newInstance();
        } catch (ReflectiveOperationException refused) {
            throw new IllegalArgumentException("Cannot encode " + type, refused);
        }
    }

    private byte[] classFile(ClassDesc name) {
        return ClassFile.of()
                .build(
                        name,
                        file -> file.withFlags(ACC_PUBLIC)
                                .withInterfaceSymbols(describe(RecordAccess.class))
                                .withMethodBody(
                                        INIT_NAME,
                                        MTD_void,
                                        ACC_PUBLIC,
                                        code -> code.aload(0)
                                                .invokespecial(CD_Object, INIT_NAME, MTD_void)
                                                .return_())
                                .withMethodBody(
                                        "components",
                                        MethodTypeDesc.of(OBJECTS, CD_Object),
                                        ACC_PUBLIC,
                                        this::takeApart)
                                .withMethodBody(
                                        "construct",
                                        MethodTypeDesc.of(CD_Object, OBJECTS),
                                        ACC_PUBLIC,
                                        this::construct));
    }

    /** {@code return new Object[] {record.first(), record.second(), ...}} */
    private void takeApart(CodeBuilder code) {
        code.loadConstant(components.length).anewarray(CD_Object);
        for (int index = 0; index < components.length; index++) {
            Class<?> type = components[index].getType();
            code.dup().loadConstant(index).aload(ARGUMENT).checkcast(record);
            code.invokevirtual(record, components[index].getName(), MethodTypeDesc.of(describe(type)));
            if (type.isPrimitive()) {
                code.invokestatic(boxed(type), "valueOf", MethodTypeDesc.of(boxed(type), describe(type)));
            }
            code.aastore();
        }
        code.areturn();
    }

    /** {@code return new Record((First) components[0], (Second) components[1], ...)} */
    private void construct(CodeBuilder code) {
        code.new_(record).dup();
        for (int index = 0; index < components.length; index++) {
            Class<?> type = components[index].getType();
            code.aload(ARGUMENT).loadConstant(index).aaload().checkcast(boxed(type));
            if (type.isPrimitive()) {
                code.invokevirtual(boxed(type), type.getName() + "Value", MethodTypeDesc.of(describe(type)));
            }
        }
        ClassDesc[] parameters = Arrays.stream(components)
                .map(component -> describe(component.getType()))
                .toArray(ClassDesc[]::new);
        code.invokespecial(record, INIT_NAME, MethodTypeDesc.of(CD_void, parameters))
                .areturn();
    }

    private static ClassDesc boxed(Class<?> type) {
        return describe(MethodType.methodType(type).wrap().returnType());
    }

    private static ClassDesc describe(Class<?> type) {
        return ClassDesc.ofDescriptor(type.descriptorString());
    }
}
