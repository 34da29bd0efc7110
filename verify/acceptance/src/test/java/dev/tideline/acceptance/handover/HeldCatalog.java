package dev.tideline.acceptance.handover;

import com.sun.jdi.Bootstrap;
import com.sun.jdi.Method;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.connect.AttachingConnector;
import com.sun.jdi.connect.Connector;
import com.sun.jdi.connect.IllegalConnectorArgumentsException;
import com.sun.jdi.request.BreakpointRequest;
import com.sun.jdi.request.EventRequest;
import dev.tideline.catalog.copy.LocalCatalog;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Stops each thread of a node that is about to advance its copy of the catalog, as if it never got a turn. The others run on. */
final class HeldCatalog {
    /** The node must have been started with this. */
    static final String JAVA_OPTION =
            "-agentlib:jdwp=transport=dt_socket,server=y,suspend=n,quiet=y,address=127.0.0.1:0";

    private static final Set<String> ADVANCES = Set.of("apply", "applyLogged", "adopt");

    private HeldCatalog() {}

    /** It lasts as long as the node. */
    static void hold(ProcessHandle node) throws IOException, IllegalConnectorArgumentsException {
        AttachingConnector connector = Bootstrap.virtualMachineManager().attachingConnectors().stream()
                .filter(each -> each.name().equals("com.sun.jdi.ProcessAttach"))
                .findFirst()
                .orElseThrow();
        Map<String, Connector.Argument> arguments = connector.defaultArguments();
        Objects.requireNonNull(arguments.get("pid")).setValue(String.valueOf(node.pid()));
        VirtualMachine machine = connector.attach(arguments);
        for (Method method :
                machine.classesByName(LocalCatalog.class.getName()).getFirst().methods()) {
            if (ADVANCES.contains(method.name())) {
                BreakpointRequest stop = machine.eventRequestManager().createBreakpointRequest(method.location());
                stop.setSuspendPolicy(EventRequest.SUSPEND_EVENT_THREAD);
                stop.enable();
            }
        }
    }
}
