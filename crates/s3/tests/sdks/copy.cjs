// Usage: copy.cjs BUCKET FROM TO NAME... Uploads these files, and downloads all that is listed. The SDK has its default settings.
/* global process */
const fs = require("node:fs");
const { pipeline } = require("node:stream/promises");
const { S3Client, GetObjectCommand, paginateListObjectsV2 } = require("@aws-sdk/client-s3");
const { Upload } = require("@aws-sdk/lib-storage");

async function copy(Bucket, from, to, ...names) {
  const client = new S3Client();
  for (const Key of names) {
    await new Upload({ client, params: { Bucket, Key, Body: fs.createReadStream(`${from}/${Key}`) } }).done();
  }
  for await (const page of paginateListObjectsV2({ client, pageSize: 2 }, { Bucket })) {
    for (const { Key } of page.Contents ?? []) {
      const { Body } = await client.send(new GetObjectCommand({ Bucket, Key }));
      await pipeline(Body, fs.createWriteStream(`${to}/${Key}`));
    }
  }
}

copy(...process.argv.slice(2));
