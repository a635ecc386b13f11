// Prints URLs that the AWS SDK for Go v2 presigns with its default settings, each with the headers
// that the SDK says to send.
//
// usage: presign BUCKET KEY SHA256
package main

import (
	"context"
	"encoding/json"
	"log"
	"os"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

func main() {
	ctx, bucket, key, sha256 := context.Background(), &os.Args[1], &os.Args[2], &os.Args[3]
	settings, err := config.LoadDefaultConfig(ctx)
	check(err)
	presigner := s3.NewPresignClient(s3.NewFromConfig(settings))
	metadata := map[string]string{"camera": "left one"}
	checked := s3.PutObjectInput{Bucket: bucket, Key: key, Metadata: metadata, ChecksumSHA256: sha256}
	check(json.NewEncoder(os.Stdout).Encode(map[string]any{
		"put":         describe(presigner.PresignPutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: key})),
		"checked_put": describe(presigner.PresignPutObject(ctx, &checked)),
		"get":         describe(presigner.PresignGetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: key})),
	}))
}

func describe(request *v4.PresignedHTTPRequest, err error) any {
	check(err)
	headers := map[string]string{}
	for name := range request.SignedHeader {
		headers[name] = request.SignedHeader.Get(name)
	}
	return map[string]any{"url": request.URL, "headers": headers}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
