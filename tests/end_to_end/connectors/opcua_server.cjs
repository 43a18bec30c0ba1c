// Usage: opcua_server.cjs DIRECTORY PORT TAG_COUNT
// Serves the tags ns=1;s=tag0... Every 100 ms they all get the same new value,
// which is also their source timestamp in ms, and which it prints. The tag `pulse`
// then gets 1 and 0 with that one timestamp, and `untimed` has a null timestamp.
// Each line [NAME, VALUE, TIME] of stdin sets `fault`, `counter`, `done` or `verdict`.
// The file `sessions` gets a byte for each session that is created.
const opcua = require("node-opcua");

const [directory, port, tagCount] = process.argv.slice(2);

async function runServer() {
  const createManager = (name) =>
    new opcua.OPCUACertificateManager({
      rootFolder: `${directory}/${name}`,
      automaticallyAcceptUnknownCertificate: true,
    });
  const server = new opcua.OPCUAServer({
    host: "127.0.0.1",
    hostname: "127.0.0.1",
    port: Number(port),
    certificateFile: `${directory}/server.pem`,
    privateKeyFile: `${directory}/server.key`,
    serverCapabilities: { minSupportedSampleRate: 0 },
    serverInfo: { applicationUri: "urn:test:server" },
    serverCertificateManager: createManager("applications"),
    userCertificateManager: createManager("users"),
    securityModes: [opcua.MessageSecurityMode.SignAndEncrypt, opcua.MessageSecurityMode.None],
    securityPolicies: [opcua.SecurityPolicy.Basic256Sha256, opcua.SecurityPolicy.None],
    userManager: { isValidUser: (user, password) => user === "twin" && password === "secret" },
  });
  await server.initialize();
  const namespace = server.engine.addressSpace.getOwnNamespace();
  const addTag = (name, dataType = "Double") =>
    namespace.addVariable({
      nodeId: `s=${name}`,
      browseName: name,
      dataType,
      minimumSamplingInterval: 0,
    });
  const tags = Array.from({ length: Number(tagCount) }, (_, index) => addTag(`tag${index}`));
  const pulse = addTag("pulse");
  const untimed = addTag("untimed");
  const setValue = (tag, value, time) =>
    tag.setValueFromSource(
      { dataType: typeof value === "string" ? "String" : "Double", value },
      opcua.StatusCodes.Good,
      new Date(time),
    );
  const inputs = { verdict: addTag("verdict", "String") };
  setValue(inputs.verdict, "scrap", Date.now());
  for (const name of ["fault", "counter", "done"]) setValue((inputs[name] = addTag(name)), 0, Date.now());
  require("readline")
    .createInterface({ input: process.stdin })
    .on("line", (line) => {
      const [name, value, time] = JSON.parse(line);
      setValue(inputs[name], value, time || Date.now());
    });
  server.on("create_session", () => require("fs").appendFileSync(`${directory}/sessions`, "."));
  const broken = addTag("broken");
  await server.start();
  broken.setValueFromSource({ dataType: "Double", value: 1 }, opcua.StatusCodes.BadSensorFailure);
  setInterval(() => {
    const value = Date.now();
    for (const tag of tags) setValue(tag, value, value);
    setValue(pulse, 1, value);
    setTimeout(() => setValue(pulse, 0, value), 15);
    setValue(untimed, value, Date.UTC(1601, 0));
    console.log(value);
  }, 100);
}

runServer();
