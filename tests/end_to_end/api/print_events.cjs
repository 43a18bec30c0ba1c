// Prints the data of each Server-Sent Event of the URL in the first argument.
const EventSource = require("/usr/share/nodejs/eventsource");

new EventSource(process.argv[2]).onmessage = (message) => console.log(message.data);
