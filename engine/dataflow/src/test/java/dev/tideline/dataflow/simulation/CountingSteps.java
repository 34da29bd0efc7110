package dev.tideline.dataflow.simulation;

import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.net.URL;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/**
 * Runs a test on a copy of the engine that counts its {@link Steps}. Unlike processor time, the count is the same in
 * every run, so it can drive the simulated clock. A loop inside the JDK counts only if it calls back.
 */
public final class CountingSteps implements InvocationInterceptor {
    /** The codec generates code that names the messages' classes, so all that lies beneath the engine is loaded again too. */
    private static final String PRODUCT = "dev.tideline.";

    private static final String ENGINE = "dev.tideline.dataflow.";
    private static final ClassLoader LOADER = new Loader();

    @Override
    public void interceptTestMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> call, ExtensionContext context)
            throws Throwable {
        invocation.skip();
        Class<?> test = LOADER.loadClass(call.getTargetClass().getName());
        Constructor<?> constructor = test.getDeclaredConstructor();
        Method method = test.getDeclaredMethod(call.getExecutable().getName());
        constructor.setAccessible(true);
        method.setAccessible(true);
        try {
            method.invoke(constructor.newInstance());
        } catch (InvocationTargetException failure) {
            throw failure.getCause();
        }
    }

    private static final class Loader extends ClassLoader {
        Loader() {
            super(CountingSteps.class.getClassLoader());
        }

        @Override
        protected synchronized Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
            if (!name.startsWith(PRODUCT) || name.equals(Steps.class.getName())) {
                return super.loadClass(name, resolve);
            }
            Class<?> loaded = findLoadedClass(name);
            return loaded == null ? findClass(name) : loaded;
        }

        @Override
        protected Class<?> findClass(String name) throws ClassNotFoundException {
            URL file = getResource(name.replace('.', '/') + ".class");
            if (file == null) {
                throw new ClassNotFoundException(name);
            }
            try (InputStream in = file.openStream()) {
                byte[] plain = in.readAllBytes();
                boolean isCounted = name.startsWith(ENGINE) && !file.toString().contains("/test-classes/");
                byte[] bytes = isCounted ? counting(name, plain) : plain;
                return defineClass(name, bytes, 0, bytes.length);
            } catch (IOException failure) {
                throw new ClassNotFoundException(name, failure);
            }
        }
    }

    private static byte[] counting(String name, byte[] plain) {
        String owner = name.substring(name.lastIndexOf('.') + 1);
        return ClassFile.of().transformClass(ClassFile.of().parse(plain), (type, member) -> {
            if (member instanceof MethodModel method) {
                String written = method.methodName().stringValue().replaceAll("^lambda\\$|\\$\\d+$", "");
                int number = Steps.register(owner + "." + written);
                type.transformMethod(method, (builder, part) -> {
                    if (part instanceof CodeModel body) {
                        builder.withCode(code -> copyCounting(body, code, number));
                    } else {
                        builder.with(part);
                    }
                });
            } else {
                type.with(member);
            }
        });
    }

    private static void copyCounting(CodeModel body, CodeBuilder code, int method) {
        Set<Label> behind = new HashSet<>();
        count(code, method);
        body.forEach(element -> {
            if (element instanceof LabelTarget target) {
                behind.add(target.label());
            } else if (element instanceof BranchInstruction branch && behind.contains(branch.target())) {
                count(code, method);
            }
            code.with(element);
        });
    }

    private static void count(CodeBuilder code, int method) {
        code.loadConstant(method)
                .invokestatic(ClassDesc.of(Steps.class.getName()), "take", MethodTypeDesc.of(CD_void, CD_int));
    }
}
